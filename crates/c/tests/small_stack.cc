// Makes calls of each kind on a thread with a small stack. Usage: small_stack NODE KIB

#include <pthread.h>

#include <cassert>
#include <cstdlib>
#include <rille.hpp>

void *calls(void *directory) {
    rille::Client client(static_cast<const char *>(directory));
    auto findings = client.subscribe({"finding"}, rille::start::now());
    client.write("finding", "skylight", std::string(100000, 'x'));
    assert(findings.next()->record.size == 100000);
    client.acknowledge("small", findings.token());
    client.write("map.coarse", "tile", "rock");
    assert(client.get("map.coarse", "tile").size() == 1);
    assert(client.scan("map.coarse", "").next().size() == 1);
    assert(client.status());
    try {
        client.write("no such type", "", "");
        abort();
    } catch (const rille::Error &error) {
        assert(error.code() == RILLE_INVALID && std::string(error.what()).find("no such type") != std::string::npos);
    }
    return nullptr;
}

int main(int, char **arguments) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    if (pthread_attr_setstacksize(&attributes, atoi(arguments[2]) << 10)) return 0;  // The host has none that small.
    pthread_t thread;
    return pthread_create(&thread, &attributes, calls, arguments[1]) || pthread_join(thread, nullptr);
}
