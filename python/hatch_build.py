"""Generates the protobuf messages when the package is built, so that they cannot drift from the `.proto`."""

from typing import Any

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class GenerateMessages(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        package = f"{self.root}/src/rille"
        options = [f"--proto_path={self.root}", f"--python_out={package}", f"--pyi_out={package}"]
        if protoc.main(["protoc", *options, "rille.proto"]) != 0:
            raise RuntimeError("protoc could not compile rille.proto")
