"""If the folder has the file already, `receive` succeeds, so a program can repeat it after a crash.

A script takes a file by its name, and is started again. Its repeat waits for good, though the folder has that very file and the node
still lists it. --control: the script names the file's id too.
"""

from files_lab import CONTROL, Team, folder, give_up, made, verdict

lander, rover = Team("lander", "rover").start()
sent = lander.json("send", "file", made("plan", b"north tube"))
words = ["receive", "file", "plan", "--into", folder(), "--timeout", "10s"] + ["--id", sent["id"]] * CONTROL
rover.call(*words).returncode == 0 or give_up("the plan did not arrive")
status = rover.call(*words).returncode
verdict(
    status == 0, f"the repeat exits with {status}; the node lists {[it['state'] for it in rover.transfers()]}"
)
