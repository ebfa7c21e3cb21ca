# Fails if a source includes a header from a layer above its own. Run with `cmake -P`.
cmake_minimum_required(VERSION 3.25)

# Lowest first. All up to `deploy` runs in a datacenter; the rest imitates one, or starts the others.
set(layers base formats/text fabric formats protocol control agents runtime drivers deploy emulation experiment cli)

cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH root)
set(above ${layers})
foreach(layer ${layers})
  list(POP_FRONT above)
  list(APPEND below ${layer})
  list(JOIN below "|" allowed)
  list(JOIN above "|" forbidden)
  file(GLOB_RECURSE sources RELATIVE ${root} ${root}/src/${layer}/*.h ${root}/src/${layer}/*.cpp)
  foreach(source ${sources})
    file(STRINGS ${root}/${source} includes REGEX "^#include \"(${forbidden})/")
    list(FILTER includes EXCLUDE REGEX "\"(${allowed})/")  # A folder can be a lower layer than its parent.
    foreach(include ${includes})
      message(SEND_ERROR "${source} may not use a layer above ${layer}: ${include}")
    endforeach()
  endforeach()
endforeach()
