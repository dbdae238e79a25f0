// A Fast DDS participant with default settings, which `dds.py` drives by lines on standard input.
// Messages are opaque: hexadecimal CDR with its header. Each command is answered with one line.
//
//   publisher ID TOPIC TYPE QOS | subscriber ID TOPIC TYPE QOS | write ID HEX | take ID | matched ID | close ID

#include <cstring>
#include <fastdds/dds/domain/DomainParticipant.hpp>
#include <fastdds/dds/domain/DomainParticipantFactory.hpp>
#include <fastdds/dds/log/Log.hpp>
#include <fastdds/dds/publisher/DataWriter.hpp>
#include <fastdds/dds/publisher/Publisher.hpp>
#include <fastdds/dds/subscriber/DataReader.hpp>
#include <fastdds/dds/subscriber/SampleInfo.hpp>
#include <fastdds/dds/subscriber/Subscriber.hpp>
#include <iostream>
#include <map>
#include <sstream>

using namespace eprosima::fastdds::dds;
using eprosima::fastrtps::rtps::SerializedPayload_t;
using Bytes = std::string;

struct Opaque : TopicDataType {
    explicit Opaque(const std::string& name) {
        setName(name.c_str());
        m_typeSize = 64;
        auto_fill_type_object(false);
        auto_fill_type_information(false);
    }
    bool serialize(void* data, SerializedPayload_t* payload) override {
        const auto& bytes = *static_cast<Bytes*>(data);
        std::memcpy(payload->data, bytes.data(), bytes.size());
        payload->length = bytes.size();
        payload->encapsulation = CDR_LE;
        return true;
    }
    bool deserialize(SerializedPayload_t* payload, void* data) override {
        static_cast<Bytes*>(data)->assign(reinterpret_cast<char*>(payload->data), payload->length);
        return true;
    }
    std::function<uint32_t()> getSerializedSizeProvider(void* data) override {
        return [data] { return static_cast<Bytes*>(data)->size(); };
    }
    void* createData() override { return new Bytes; }
    void deleteData(void* data) override { delete static_cast<Bytes*>(data); }
    bool getKey(void*, InstanceHandle_t*, bool) override { return false; }
};

// `name` is a member of `dds.Qos`.
template <typename Qos>
Qos qos_of(const std::string& name) {
    Qos qos;
    qos.reliability().kind = name == "SENSOR" ? BEST_EFFORT_RELIABILITY_QOS : RELIABLE_RELIABILITY_QOS;
    qos.durability().kind = name == "LATCHED" ? TRANSIENT_LOCAL_DURABILITY_QOS : VOLATILE_DURABILITY_QOS;
    qos.history().kind = name == "SENSOR" ? KEEP_LAST_HISTORY_QOS : KEEP_ALL_HISTORY_QOS;
    qos.resource_limits().max_samples_per_instance = qos.resource_limits().max_samples;
    qos.resource_limits().max_instances = 1;
    qos.endpoint().history_memory_policy = eprosima::fastrtps::rtps::PREALLOCATED_WITH_REALLOC_MEMORY_MODE;
    return qos;
}

int main(int, char** arguments) {
    Log::ClearConsumers();  // They would write among the answers.
    auto* participant = DomainParticipantFactory::get_instance()->create_participant(std::stoi(arguments[1]),
                                                                                     PARTICIPANT_QOS_DEFAULT);
    auto* publisher = participant->create_publisher(PUBLISHER_QOS_DEFAULT);
    auto* subscriber = participant->create_subscriber(SUBSCRIBER_QOS_DEFAULT);
    std::map<std::string, Topic*> topics;
    std::map<std::string, DataWriter*> writers;
    std::map<std::string, DataReader*> readers;

    for (std::string line; std::getline(std::cin, line); std::cout << std::endl) {
        std::string command, id, word, type, qos;
        std::istringstream(line) >> command >> id >> word >> type >> qos;
        if (!type.empty() && !topics.count(word)) {
            if (participant->find_type(type).empty()) TypeSupport(new Opaque(type)).register_type(participant);
            topics[word] = participant->create_topic(word, type, TOPIC_QOS_DEFAULT);
        }
        if (command == "publisher") {
            writers[id] = publisher->create_datawriter(topics[word], qos_of<DataWriterQos>(qos));
        } else if (command == "subscriber") {
            readers[id] = subscriber->create_datareader(topics[word], qos_of<DataReaderQos>(qos));
        } else if (command == "write") {
            Bytes bytes;
            for (size_t at = 0; at < word.size(); at += 2) bytes += char(std::stoi(word.substr(at, 2), nullptr, 16));
            if (!writers.at(id)->write(&bytes)) return 1;
        } else if (command == "take") {
            Bytes bytes;
            for (SampleInfo info; readers.at(id)->take_next_sample(&bytes, &info) == ReturnCode_t::RETCODE_OK;) {
                if (!info.valid_data) continue;
                for (unsigned char byte : bytes) std::printf("%02x", byte);
                std::printf(" ");
            }
        } else if (command == "matched" && writers.count(id)) {
            PublicationMatchedStatus status;
            writers[id]->get_publication_matched_status(status);
            std::cout << status.current_count;
        } else if (command == "matched") {
            SubscriptionMatchedStatus status;
            readers.at(id)->get_subscription_matched_status(status);
            std::cout << status.current_count;
        } else if (writers.count(id)) {
            publisher->delete_datawriter(writers[id]);
        } else {
            subscriber->delete_datareader(readers.at(id));
        }
    }
}
