# Gives rille::rille, the shared library, and rille::static.
get_filename_component(_rille_here "${CMAKE_CURRENT_LIST_DIR}" REALPATH)
get_filename_component(_rille_prefix "${_rille_here}/../../.." ABSOLUTE)

if(NOT TARGET rille::rille)
    add_library(rille::rille SHARED IMPORTED)
    set_target_properties(rille::rille PROPERTIES IMPORTED_LOCATION "${_rille_prefix}/lib/librille.so")

    add_library(rille::static STATIC IMPORTED)
    set_target_properties(rille::static PROPERTIES
        IMPORTED_LOCATION "${_rille_prefix}/lib/librille.a"
        INTERFACE_LINK_LIBRARIES "pthread;dl;m")

    set_target_properties(rille::rille rille::static PROPERTIES INTERFACE_INCLUDE_DIRECTORIES "${_rille_prefix}/include")
endif()
