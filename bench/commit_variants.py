"""Alternates the ways to make a batch durable in one running cluster."""
import os, time, statistics
from collections import Counter, defaultdict
from harness.benchmark import *
from harness.load import preload_objects, start_load
from harness.usage import read_disk_counters
VARIANTS = {"ring32": (8, 0, 0), "ring256": (64, 0, 0), "ring8+alloc": (2, 1, 0), "sync+alloc": (0, 1, 0), "ring32+root": (8, 0, 1), "ring32+rewind": (8, 0, 0, 1)}
TURN_S, ROUND_COUNT = 4, 3
def sample(cluster):
    c = Counter(read_disk_counters(cluster.directory))
    f = list(map(int, open("/proc/stat").readline().split()[1:]))
    c.update(busy=f[0] + f[1] + f[2] + f[5] + f[6], steal=f[7], t=time.monotonic())
    return c
def run():
    parser = create_argument_parser("commit-variants", __doc__, "")
    parser.set_defaults(nodes_per_rack=20)
    add_load_arguments(parser, default_rate=35000)
    arguments = parser.parse_args()
    os.environ["COMMIT_PARAMETERS"] = path = os.path.abspath("build/commit-parameters")
    fd = os.open(path, os.O_CREAT | os.O_RDWR)
    os.pwrite(fd, bytes([8] + [0] * 4095), 0)
    options = make_load_options(arguments)
    turns = list(VARIANTS) * ROUND_COUNT
    usage = []
    with start_benchmark_cluster(arguments) as cluster:
        preload_objects(cluster, options)
        with start_load(cluster, options, "--skip-preload", f"--rate={arguments.rate}", f"--duration={3 + len(turns) * TURN_S}") as load:
            load.wait_for_timed_phase()
            start = time.monotonic() + 2
            for index, name in enumerate(turns):
                time.sleep(max(0, start + index * TURN_S - time.monotonic()))
                os.pwrite(fd, bytes(VARIANTS[name]).ljust(4, b"\0"), 0)
                time.sleep(1)
                first = sample(cluster)
                time.sleep(max(0, start + (index + 1) * TURN_S - time.monotonic()))
                last = sample(cluster)
                last.subtract(first)
                usage.append(last)
            report = load.wait_for_report()
    for name in VARIANTS:
        indexes = [i for i, n in enumerate(turns) if n == name]
        row = lambda f: "/".join(f(usage[i], report["timeline"][3 + i * TURN_S:2 + (i + 1) * TURN_S]) for i in indexes)
        print(name, "cores", row(lambda u, _: f"{u['busy'] / u['t'] / 100:.1f}"), "steal", row(lambda u, _: f"{u['steal'] / u['t'] / 100:.1f}"),
              "kreq", row(lambda u, _: f"{u['disk_writes'] / u['t'] / 1e3:.0f}"), "kflush", row(lambda u, _: f"{u['disk_flushes'] / u['t'] / 1e3:.1f}"), "MB", row(lambda u, _: f"{u['disk_written_bytes'] / u['t'] / 1e6:.0f}"),
              "p99", row(lambda _, t: f"{statistics.median(s['p99_ms'] for s in t):.0f}-{max(s['p99_ms'] for s in t):.0f}"))
    print(report["total"]["errors"], [(w["writes"]["p50_ms"], round(w["writes"]["mb_per_s"])) for w in report["windows"]])
    return 0
run_and_exit(run)
