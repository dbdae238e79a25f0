# Needs Debian's libgrpc++-dev, libprotobuf-dev, protobuf-compiler-grpc and pkg-config.
# In a package, run `make PROTO=../../../../rille`.
PROTO := ../../crates/client/proto
CXXFLAGS += -std=c++17 -Wall -Ibuild $(shell pkg-config --cflags grpc++ protobuf)
LDLIBS += $(shell pkg-config --libs grpc++ protobuf)

build/client: build/client.o build/rille.pb.o build/rille.grpc.pb.o
	$(CXX) -o $@ $^ $(LDLIBS)

build/client.o: client.cc build/rille.pb.cc
	$(CXX) $(CXXFLAGS) -c -o $@ $<

build/rille.pb.cc build/rille.grpc.pb.cc &: $(PROTO)/rille.proto
	mkdir -p build
	protoc -I$(PROTO) --cpp_out=build --grpc_out=build \
		--plugin=protoc-gen-grpc=$(shell command -v grpc_cpp_plugin) rille.proto
