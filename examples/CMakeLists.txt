cmake_minimum_required(VERSION 3.16)
project(rovers C CXX)

find_package(rille REQUIRED)
find_package(Threads REQUIRED)

add_executable(rover-c rover.c)
target_link_libraries(rover-c rille::static Threads::Threads m)

add_executable(rover-cpp rover.cc)
target_compile_features(rover-cpp PRIVATE cxx_std_17)
target_link_libraries(rover-cpp rille::rille Threads::Threads)
