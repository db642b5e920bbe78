#!/usr/bin/env python3
"""Runs uploads on a cluster on this machine, and prints where their time goes. Needs Linux.

    benchmarks/time_breakdown.py bin/smalti --servers 600 --rate 40000

Further arguments go to "smalti bench". The data is below TMPDIR.
"""
import argparse
import collections
import concurrent.futures
import dataclasses
import glob
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request

BASE_PORT = 20000
PHASES = {
    "assign barrier": "smalti_log_read_seconds",
    "upload at a server": "smalti_volume_request_seconds",
    "volume fsync": "smalti_storage_sync_seconds",
    "commit call": "smalti_volume_commit_call_seconds",
    "log commit": "smalti_log_commit_seconds",
    "log fsync": "smalti_log_wal_sync_seconds",
}
# The keys are a metric's name and the upper bound of a bucket, "sum" or "count".
Histograms = collections.Counter[tuple[str, str]]


@dataclasses.dataclass
class Sample:
    """The counters of one node, in seconds except for histograms."""

    histograms: Histograms
    run_seconds: float
    queue_seconds: float

    def subtract(self, earlier: "Sample") -> "Sample":
        return Sample(self.histograms - earlier.histograms, self.run_seconds - earlier.run_seconds, self.queue_seconds - earlier.queue_seconds)


def read_sample(node: dict) -> Sample:
    histograms: Histograms = collections.Counter()
    with urllib.request.urlopen(f"http://{node['http_address']}/metrics", timeout=60) as response:
        for name, kind, labels, value in re.findall(r"^(\w+_seconds)_(bucket|sum|count)(\S*) (\S+)$", response.read().decode(), re.M):
            if name in PHASES.values() and not re.search(r'operation="(?!upload)|class="ordered"', labels):
                histograms[name, re.findall(r'le="(.*?)"', labels)[0] if kind == "bucket" else kind] += float(value)
    threads = [open(path).read().split() for path in glob.glob(f"/proc/{node['pid']}/task/*/schedstat")]
    return Sample(histograms, sum(int(fields[0]) for fields in threads) / 1e9, sum(int(fields[1]) for fields in threads) / 1e9)


def read_host_ticks() -> list[int]:
    with open("/proc/stat") as file:
        return [int(field) for field in file.readline().split()[1:9]]


def get_mean_ms(histograms: Histograms, name: str) -> float:
    return 1000 * histograms[name, "sum"] / max(histograms[name, "count"], 1)


def get_bound_ms(histograms: Histograms, name: str, fraction: float) -> float:
    """Returns the upper bound of the bucket with that quantile."""
    bounds = [float(key) for (metric, key), count in histograms.items()
              if metric == name and key not in ("sum", "count") and count >= fraction * histograms[name, "count"]]
    return 1000 * min(bounds, default=0)


def measure_fsync_ms(directory: str) -> float:
    """Returns the median time of a 4 KiB overwrite and its fdatasync on the idle disk."""
    durations = []
    with tempfile.TemporaryFile(dir=directory) as file:
        for _ in range(200):
            start_time = time.perf_counter()
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            os.fdatasync(file.fileno())
            durations.append(1000 * (time.perf_counter() - start_time))
    return statistics.median(durations)


def print_phases(samples: list[Sample]) -> None:
    total: Histograms = sum((sample.histograms for sample in samples), collections.Counter())
    print("phase: count; mean, p50 bound, p99 bound; means of the median, 90% and last node (ms)")
    for title, name in PHASES.items():
        means = sorted(get_mean_ms(sample.histograms, name) for sample in samples if sample.histograms[name, "count"] >= 20) or [0]
        print(f"{title}: {total[name, 'count']:.0f}; {get_mean_ms(total, name):.1f}, {get_bound_ms(total, name, 0.5):g}, {get_bound_ms(total, name, 0.99):g}; "
              f"{means[len(means) // 2]:.1f}, {means[len(means) * 9 // 10]:.1f}, {means[-1]:.1f} of {len(means)}")


def print_tail(samples: list[Sample]) -> None:
    upload = PHASES["upload at a server"]
    ranked = sorted((sample for sample in samples if sample.histograms[upload, "count"] >= 20), key=lambda sample: get_mean_ms(sample.histograms, upload))
    for title, group in ("first 90%", ranked[:len(ranked) * 9 // 10]), ("last 10%", ranked[len(ranked) * 9 // 10:]):
        total: Histograms = sum((sample.histograms for sample in group), collections.Counter())
        means = ", ".join(f"{phase} {get_mean_ms(total, PHASES[phase]):.1f}" for phase in ("upload at a server", "volume fsync", "commit call"))
        print(f"{title} of coordinators: {total[upload, 'count'] / len(group):.0f} uploads each; {means}; "
              f"running {statistics.mean(sample.run_seconds for sample in group):.2f} s, runnable {statistics.mean(sample.queue_seconds for sample in group):.2f} s")


def run_load(options: argparse.Namespace, bench_arguments: list[str], nodes: list[dict]) -> None:
    command = [options.binary, "bench", "--metadata", f"127.0.0.1:{BASE_PORT}", "--rate", str(options.rate), "--threads", "8", "--json", *bench_arguments]
    subprocess.run([*command, "--duration", "5s"], stdout=subprocess.DEVNULL)
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        earlier_samples, earlier_ticks = list(executor.map(read_sample, nodes)), read_host_ticks()
        report = json.loads(subprocess.run([*command, "--duration", f"{options.seconds}s"], stdout=subprocess.PIPE).stdout)
        ticks = [later - earlier for later, earlier in zip(read_host_ticks(), earlier_ticks)]
        samples = [later.subtract(earlier) for later, earlier in zip(executor.map(read_sample, nodes), earlier_samples)]
    print("host %:", ", ".join(f"{name} {100 * count / sum(ticks):.0f}" for name, count in zip("user nice system idle iowait irq softirq steal".split(), ticks)))
    for role in "metadata", "volume":
        selected = [sample for node, sample in zip(nodes, samples) if node["role"] == role]
        print(f"{role}: running {sum(sample.run_seconds for sample in selected):.0f} s, runnable {sum(sample.queue_seconds for sample in selected):.0f} s")
    print_phases(samples)
    print_tail(samples)
    for result in report["results"]:
        print({key: result.get(key) for key in ("operation", "succeeded", "failed", "perSecond", "p50Ms", "p99Ms", "maxMs")}, "wrong", report["wrongAnswers"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--servers", type=int, default=600)
    parser.add_argument("--rate", type=int, default=40000, help="operations per second; 0 runs a closed loop")
    parser.add_argument("--seconds", type=int, default=20)
    options, bench_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        fsync_ms = measure_fsync_ms(directory)
        cluster = subprocess.Popen([options.binary, "dev", "--dir", directory + "/cluster", "--base-port", str(BASE_PORT), "--volume-servers", str(options.servers),
                                    "--racks", "3", "--gateways", "0", "--disable-index", "--disk-size", "16GiB"], stdout=subprocess.DEVNULL)
        try:
            while not os.path.exists(directory + "/cluster/cluster.json"):
                if cluster.poll() is not None:
                    raise SystemExit(f"smalti dev has exited with {cluster.returncode}")
                time.sleep(0.5)
            time.sleep(5)
            with open(directory + "/cluster/cluster.json") as file:
                nodes = json.load(file)["nodes"]
            print(f"servers {options.servers}, rate {options.rate}, idle fsync {fsync_ms:.2f} ms")
            run_load(options, bench_arguments, nodes)
        finally:
            cluster.send_signal(signal.SIGINT)
            cluster.wait()


if __name__ == "__main__":
    main()
