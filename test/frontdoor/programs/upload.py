# Usage: upload.py GATEWAY_URL SIZE WORKER_COUNT INTERVAL_MS. See clients_linux_test.go.
import json, os, sys, threading, time
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

gateway, content, worker_count, interval = sys.argv[1], os.urandom(int(sys.argv[2])), int(sys.argv[3]), int(sys.argv[4]) / 1000
open_url = build_opener(ProxyHandler({})).open


def upload_file(body, token=None):
    assigned = json.load(open_url(gateway + "/dir/assign"))
    headers = {"Authorization": "Bearer " + (token or assigned["auth"])}
    try:
        with open_url(Request(f"http://{assigned['url']}/{assigned['fid']}", body, headers, method="PUT")) as response:
            return response.status
    except HTTPError as error:
        return error.code


def run_worker(index):
    time.sleep(interval * index / worker_count)
    while True:
        start_time = time.monotonic()
        status = upload_file(content)
        duration = time.monotonic() - start_time
        os.write(1, f"{status} {duration * 1000}\n".encode())
        time.sleep(max(interval - duration, 0))


assert upload_file(bytes(32 << 20), "wrong") == 401
for index in range(worker_count):
    threading.Thread(target=run_worker, args=(index,)).start()
