"""Cyclone DDS: a reliable, transient-local, keep-all topic for bulk, and best effort for urgent records."""

from collections.abc import Callable
from dataclasses import dataclass

from cyclonedds.core import InstanceState, Policy, Qos, ReadCondition, SampleState, ViewState, WaitSet
from cyclonedds.domain import Domain, DomainParticipant
from cyclonedds.idl import IdlStruct
from cyclonedds.idl.types import sequence, uint8
from cyclonedds.pub import DataWriter
from cyclonedds.sub import DataReader
from cyclonedds.topic import Topic
from cyclonedds.util import duration

from adapters.common import BulkPieces, repeat, shape
from hosts import INTERFACE
from node import Node
from scenario import Table, is_urgent

XML = f"""<CycloneDDS><Domain id="any">
<General>
  <Interfaces><NetworkInterface name="{INTERFACE}" multicast="true"/></Interfaces>
  <AllowMulticast>true</AllowMulticast><EnableMulticastLoopback>false</EnableMulticastLoopback>
  <MaxMessageSize>1472 B</MaxMessageSize><MaxRexmitMessageSize>1472 B</MaxRexmitMessageSize>
  <FragmentSize>1360 B</FragmentSize>
</General>
<Discovery><LeaseDuration>1 hr</LeaseDuration><SPDPInterval>8 s</SPDPInterval></Discovery>
<Internal>
  <RetransmitMerging>always</RetransmitMerging><RetransmitMergingPeriod>1000 ms</RetransmitMergingPeriod>
  <HeartbeatInterval min="900 ms" minsched="900 ms" max="2 s">900 ms</HeartbeatInterval>
  <NackDelay>3000 ms</NackDelay><AckDelay>3000 ms</AckDelay>
  <BurstSize><MaxRexmit>32000 B</MaxRexmit></BurstSize>
  <MaxQueuedRexmitBytes>64000 B</MaxQueuedRexmitBytes>
  <PrimaryReorderMaxSamples>50000</PrimaryReorderMaxSamples>
  <SecondaryReorderMaxSamples>50000</SecondaryReorderMaxSamples>
  <DefragReliableMaxSamples>2000</DefragReliableMaxSamples>
  <DeliveryQueueMaxSamples>50000</DeliveryQueueMaxSamples>
  <Watermarks>
    <WhcAdaptive>false</WhcAdaptive><WhcLow>750000 kB</WhcLow>
    <WhcHigh>1000000 kB</WhcHigh><WhcHighInit>1000000 kB</WhcHighInit>
  </Watermarks>
</Internal></Domain></CycloneDDS>"""


@dataclass
class Record(IdlStruct, typename="Record"):  # type: ignore[call-arg]
    data: sequence[uint8]


class Adapter:
    def __init__(self, node: Node) -> None:
        self.node, self.pieces = node, BulkPieces(node)
        shape(node)
        self.domain = Domain(0, XML)
        self.participant = DomainParticipant(0)
        keep_all = Policy.History.KeepAll
        best_effort = Qos(keep_all, Policy.IgnoreLocal.Participant, Policy.Reliability.BestEffort)
        reliable = Qos(
            keep_all,
            Policy.IgnoreLocal.Participant,
            Policy.Reliability.Reliable(duration(hours=1)),
            Policy.Durability.TransientLocal,
            Policy.DurabilityService(0, keep_all, -1, -1, -1),
        )
        # Two topics, not one for each type: fewer writers mean fewer heartbeats and less discovery.
        self.writers: dict[str, DataWriter] = {}
        self.join("urgent", best_effort, node.deliver)
        self.join("bulk", reliable, self.pieces.receive)

    def join(self, name: str, qos: Qos, receive: Callable[[bytes], None]) -> None:
        topic = Topic(self.participant, name, Record, qos)
        if self.node.writes_anything:
            self.writers[name] = DataWriter(self.participant, topic, qos)
        self.node.thread(self.listen, DataReader(self.participant, topic, qos), receive)

    def write(self, kind: Table, key: int, payload: bytes) -> None:
        if kind["policy"] == "none":
            return
        if is_urgent(kind):
            repeat(self.node, kind, lambda: self.writers["urgent"].write(Record(payload)))
        else:
            self.pieces.send(payload, lambda piece: self.writers["bulk"].write(Record(piece)))

    def listen(self, reader: DataReader, receive: Callable[[bytes], None]) -> None:
        waitset = WaitSet(self.participant)
        waitset.attach(ReadCondition(reader, SampleState.Any | ViewState.Any | InstanceState.Any))
        while True:
            waitset.wait(duration(seconds=1))
            for sample in reader.take(16):
                if sample.sample_info.valid_data:
                    receive(bytes(sample.data))
