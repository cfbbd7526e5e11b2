"""260 writers with a journal and a segment, with and without a rewind of the empty ring."""
import mmap, multiprocessing, os, random, sys, time, math
DURATION_S, WRITER_COUNT = int(sys.argv[1]), int(sys.argv[2])
def write(arguments):
    index, rewinds, start = arguments
    rng = random.Random(index)
    data = memoryview(mmap.mmap(-1, 4 << 20)); data[:] = rng.randbytes(1 << 16) * 64
    ring = os.open(f"build/ring-{index}", os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
    if os.fstat(ring).st_size == 0: os.pwrite(ring, data, 0); os.fsync(ring)
    segment = os.open(f"build/segment-{index}-{start}", os.O_CREAT | os.O_WRONLY)
    head, latencies, due = 0, [], start + rng.random() * 0.016
    while time.time() < start + DURATION_S:
        time.sleep(max(0, due - time.time())); due += 0.016
        size = rng.randint(12000, 32000) if rng.random() < 0.92 else rng.randint(33000, 130000)
        begin = time.time()
        os.write(segment, data[:size])
        if size > 32000:
            os.fdatasync(segment)
            if rewinds: head = 0
        else:
            size = (size + 4095) // 4096 * 4096
            if head + size > 4 << 20: head = 0
            os.pwrite(ring, data[:size], head); os.fdatasync(ring); head += size
        latencies.append((int(begin - start) // 5, time.time() - begin))
    return latencies
os.makedirs("build", exist_ok=True)
order = [0, 1] if random.random() < 0.5 else [1, 0]
for rewinds in order + order[::-1]:
    with multiprocessing.Pool(WRITER_COUNT) as pool:
        start = time.time() + 1.5
        samples = sum(pool.map(write, [(index, rewinds, start) for index in range(WRITER_COUNT)], 1), [])
    windows = [sorted(latency for window, latency in samples if window == number) for number in range(DURATION_S // 5)]
    print(f"rewinds={rewinds}", *(f"{len(w) // 5}/s {w[len(w) // 2] * 1e3:.1f}/{w[len(w) * 99 // 100] * 1e3:.1f}ms" for w in windows))
os.system("rm build/segment-* build/ring-*")
