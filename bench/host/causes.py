"""Sums a profile of the whole host by thread and by cause."""

import re
import subprocess
from collections import Counter, defaultdict
from pathlib import Path

# The first that matches any frame of the kernel's stack.
KERNEL = {
    "the disk's interrupts": r"virtblk_done|blk_complete_reqs|blk_mq_complete",
    "timers' interrupts": r"sysvec_apic_timer",
    "fsync": r"sys_f(data)?sync",
    "sending frames": r"udp_sendmsg",
    "receiving frames": r"udp_recvmsg|sys_recvmsg",
    "local sockets": r"unix_stream|sys_(sendto|recvfrom|writev)",
    "waiting and waking": r"sys_(epoll|futex|p?poll|timerfd|clock_nanosleep)|eventfd_|timerfd_",
    "files": r"sys_(pwrite|pread|openat|close|statx|utimensat|fallocate|fstatfs|unlink|readlink)",
    "memory": r"page_fault|sys_(madvise|brk|mmap|munmap)",
    "starts and exits": r"do_exit|sys_(exec|clone|vfork)",
}
# The first that matches the running function.
USER = {
    "gRPC": r"\b(h2|hyper|hyper_util|tonic|http|http_body|tower)\w*::",
    "core": r"rille_(core|claims|commands|codec|types|link|store|bulk|urgent|wire)|rangemap",
    "log": r"rille_log|crc32",
    "cipher": r"aes|polyval|ctr::",
    "daemon": r"rille_daemon",
    "client and protobuf": r"rille_client|prost",
    "checker": r"rille_check",
    "runner": r"rille_(run|scenario|radio|content)",
    "Tokio": r"tokio|mio::|futures_",
    "allocator": r"malloc|free|realloc|unlink_chunk|__rust_.*alloc",
    "clocks": r"clock_gettime|Timespec|vdso",
}


def first(patterns: dict[str, str], text: str) -> str:
    return next((name for name, pattern in patterns.items() if re.search(pattern, text)), "other")


def show(profile: Path, functions: int) -> None:
    command = ["perf", "script", "-i", str(profile), "-F", "comm,ip,sym,dso", "--no-inline"]
    script = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    causes: dict[str, Counter[str]] = defaultdict(Counter)
    running: dict[str, Counter[str]] = defaultdict(Counter)
    for sample, count in Counter(script.split("\n\n")).items():
        name, *stack = sample.strip().split("\n")
        if stack:
            thread = re.sub(r"-\d+|/.*", "", name.strip())
            function = stack[0].split(maxsplit=1)[1].rpartition(" (")[0]
            in_kernel = "kernel.kallsyms" in stack[0]
            cause = f"kernel: {first(KERNEL, sample)}" if in_kernel else first(USER, stack[0])
            causes[thread][cause] += count
            running[thread][function] += count
    percent = sum(counts.total() for counts in causes.values()) / 100
    print("\nPercent of all cores, by thread and cause")
    for thread, counts in sorted(causes.items(), key=lambda item: -item[1].total())[:9]:
        parts = (
            f"{cause} {count / percent:.1f}" for cause, count in counts.most_common() if count > percent / 20
        )
        print(f"- {thread} {counts.total() / percent:.1f}: {', '.join(parts)}")
        for function, count in running[thread].most_common(functions):
            print(f"    {count / percent:.2f} {function[:150]}")
