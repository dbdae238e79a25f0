"""A ROS program asks who publishes the topic of a teammate, as `ros2 topic info -v` and `ros2 node info` do.

Expected: the node /rille_bridge, with the type's hash. With --control it asks about a publisher of its own.
"""
# Variants: --kilted

from connectors_lab import CONTROL, need, robots, verdict

robot, _ = robots(2, [{"name": "/notes", "type": "finding"}])
robot.start_bridge()
topic, owner = ("/own", "program") if CONTROL else ("/n1/notes", "rille_bridge")
answers = robot.spin(f"""
publisher = node.create_publisher(String, "/own", 10)
def look():
    if "rille_bridge" in node.get_node_names():
        for it in node.get_publishers_info_by_topic("{topic}"):
            print(it.node_name, str(it.topic_type_hash)[:12])
node.create_timer(1, look)""")
need(lambda: len(answers) >= 5, "the bridge and its topic are listed", 40)
name, hashed = answers[-1].split()
verdict(
    name == owner and hashed.startswith("RIHS01"),
    f"{topic} is published by {name}, with the type hash {hashed}",
)
