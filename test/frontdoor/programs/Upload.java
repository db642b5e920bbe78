// Usage: java Upload.java GATEWAY_URL SIZE WORKER_COUNT INTERVAL_MS. See clients_linux_test.go.
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Random;

class Upload {
    static final HttpClient client = HttpClient.newHttpClient();

    static String getField(String json, String name) {
        return json.split("\"" + name + "\":\"")[1].split("\"")[0];
    }

    static int uploadFile(String gateway, byte[] body, String token) throws Exception {
        String assigned = client.send(HttpRequest.newBuilder(URI.create(gateway + "/dir/assign")).build(), BodyHandlers.ofString()).body();
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + getField(assigned, "url") + "/" + getField(assigned, "fid")))
                .header("Authorization", "Bearer " + (token != null ? token : getField(assigned, "auth")))
                .PUT(HttpRequest.BodyPublishers.ofByteArray(body)).build();
        return client.send(request, BodyHandlers.ofString()).statusCode();
    }

    public static void main(String[] arguments) throws Exception {
        String gateway = arguments[0];
        byte[] content = new byte[Integer.parseInt(arguments[1])];
        new Random().nextBytes(content);
        int workerCount = Integer.parseInt(arguments[2]), interval = Integer.parseInt(arguments[3]);
        if (uploadFile(gateway, new byte[32 << 20], "wrong") != 401) {
            throw new AssertionError("expected 401 for a wrong token");
        }
        for (int index = 0; index < workerCount; index++) {
            int startDelay = interval * index / workerCount;
            new Thread(() -> {
                try {
                    Thread.sleep(startDelay);
                    while (true) {
                        long startTime = System.nanoTime();
                        int status = uploadFile(gateway, content, null);
                        double duration = (System.nanoTime() - startTime) / 1e6;
                        System.out.println(status + " " + duration);
                        Thread.sleep(Math.max(interval - (long) duration, 0));
                    }
                } catch (Exception error) {
                    error.printStackTrace();
                }
            }).start();
        }
    }
}
