"""Power cuts on ext4 without a journal, or with one under --control. A cut is a copy of a loop device's file. Needs root and e2fsprogs."""

import json
import signal
import subprocess
import time
from pathlib import Path

import lab

lab.own_mounts()


def run(script: str, check: bool = True) -> subprocess.CompletedProcess:
    return subprocess.run(script, shell=True, check=check, capture_output=True, text=True)


def mount_point(name: str) -> Path:
    """It is unmounted before those that were made earlier."""
    (folder := lab.FOLDER / name).mkdir()
    lab.mounts.insert(0, folder)
    return folder


def memory() -> Path:
    run(f"mount -t tmpfs none {(folder := mount_point('ram'))}")
    return folder


class Disk:
    """64 MiB, whose image is in `folder`."""

    def __init__(self, folder: Path, options: str = "") -> None:
        self.image, self.cut = folder / "image", folder / "cut"
        self.root, self._copy = mount_point("disk"), mount_point("copy")
        journal = "" if lab.CONTROL else "-O ^has_journal"
        run(
            f"truncate -s 64M {self.image}; mkfs.ext4 -q -b 4096 {options} {journal} -E lazy_itable_init=0 {self.image}"
        )
        run(f"mount -o loop {self.image} {self.root}")

    def start_node(self, types: str = "") -> lab.Node:
        """Starts one of a team of two, with these tables added to its file."""
        run(f"{lab.RILLE} init {self.root}/team --nodes a,b --addresses {lab._free_addresses(2)}")
        (link := lab.FOLDER / "a").symlink_to(self.root / "team" / "a")
        if types:
            (link / "team.toml").write_text((link / "team.toml").read_text() + types)
        run(f"sync -f {self.root}")
        return lab.Node(link).start()

    def cut_at_rest(self, node: lab.Node, saved: list) -> int | None:
        """Cuts while the node is frozen. Returns how much had been `saved`, or nothing if the disk was being written."""
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        owed = len(saved)
        copied = run(f"cp --sparse=always {self.image} {self.cut} && cmp {self.image} {self.cut}", False)
        node.process.send_signal(signal.SIGCONT)
        return None if copied.returncode else owed

    def stops_boot(self) -> bool:
        """Whether `e2fsck -p` gives up on the cut."""
        return run(f"e2fsck -p {self.cut}", False).returncode >= 4

    def lost_findings(self, owed: int) -> int:
        """Repairs the cut, and counts the findings that it lacks of so many, whose keys are their numbers."""
        repairs = run(f"e2fsck -fy {self.cut}; e2fsck -fy {self.cut}", False).stdout
        run(f"mount -o loop {self.cut} {self._copy}")
        lines = run(f"{lab.RILLE} export {self._copy}/team/a --type finding", False).stdout.splitlines()
        run(f"umount {self._copy}")
        if lost := {str(number) for number in range(owed)} - {json.loads(line).get("key") for line in lines}:
            signs = ("inode #", "Clear?", "Delete file?", "extent exceeds", "logical")
            print(*(line for line in repairs.splitlines() if any(sign in line for sign in signs)), sep="\n")
        return len(lost)
