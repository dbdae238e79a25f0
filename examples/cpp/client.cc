// A client made from the .proto alone. It saves a finding, waits for a teammate to have it, and then prints
// the node's findings and warnings.
//
//   make -C examples/cpp && examples/cpp/build/client NODE_DIRECTORY

#include <grpcpp/grpcpp.h>
#include <time.h>

#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <string>

#include "rille.grpc.pb.h"

namespace api = rille::v1;

namespace {

void Check(const grpc::Status& status) {
  if (status.ok()) return;
  std::cerr << "error " << status.error_code() << ": " << status.error_message() << "\n";
  std::exit(1);
}

// A record may expire on its way from the node, so every client checks once more.
bool HasExpired(const api::Record& record) {
  timespec now;
  clock_gettime(CLOCK_BOOTTIME, &now);
  const uint64_t now_us = uint64_t(now.tv_sec) * 1'000'000 + now.tv_nsec / 1'000;
  return record.has_expires_us() && now_us >= record.expires_us();
}

std::unique_ptr<api::Node::Stub> Connect(const std::string& directory) {
  grpc::ChannelArguments arguments;
  arguments.SetString(GRPC_ARG_DEFAULT_AUTHORITY, "localhost");
  arguments.SetMaxReceiveMessageSize(-1);
  const std::string target = "unix:" + directory + "/rille.sock";
  return api::Node::NewStub(grpc::CreateCustomChannel(target, grpc::InsecureChannelCredentials(), arguments));
}

void ShareFinding(api::Node::Stub& node) {
  api::WriteRequest request;
  api::NewRecord* record = request.add_records();
  record->set_kind("finding");
  record->set_key("ledge");
  record->set_payload("ice");
  api::WriteReply reply;
  grpc::ClientContext writing, waiting;
  Check(node.Write(&writing, request, &reply));

  api::Replication replication;
  Check(node.WaitReplicated(&waiting, reply.receipts(0), &replication));
  std::cout << "replicated\n";
}

void PrintRecords(api::Node::Stub& node) {
  api::SubscribeRequest request;
  request.add_kinds("finding");
  request.add_kinds("warning");
  request.set_until_caught_up(true);
  grpc::ClientContext context;
  const auto stream = node.Subscribe(&context, request);
  for (api::Events batch; stream->Read(&batch);) {
    for (const api::Event& event : batch.events()) {
      std::cout << event.place().kind() << " from " << event.place().origin() << ": ";
      if (event.has_record() && !HasExpired(event.record())) {
        std::cout << event.record().payload().size() << " bytes\n";
      } else {
        std::cout << "gap\n";
      }
    }
  }
  Check(stream->Finish());
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: client NODE_DIRECTORY\n";
    return 2;
  }
  const auto node = Connect(argv[1]);
  ShareFinding(*node);
  PrintRecords(*node);
}
