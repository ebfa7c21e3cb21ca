# Fails if a source includes a header from a layer above its own. Run with `cmake -P`.
cmake_minimum_required(VERSION 3.25)

cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH root)

# Fails if one of `sources` includes a header from a folder in `above`. A folder can be a lower layer than its
# parent, so those in `below` are let through.
function(check_includes layer sources below above)
  list(JOIN below "|" allowed)
  list(JOIN above "|" forbidden)
  foreach(source ${sources})
    file(STRINGS ${root}/${source} includes REGEX "^#include \"(${forbidden})/")
    list(FILTER includes EXCLUDE REGEX "\"(${allowed})/")
    foreach(include ${includes})
      message(SEND_ERROR "${source} may not use a layer above ${layer}: ${include}")
    endforeach()
  endforeach()
endfunction()

# Takes folders of src/, lowest first.
function(check_order)
  set(above ${ARGN})
  set(below)
  foreach(layer ${ARGN})
    list(POP_FRONT above)
    list(APPEND below ${layer})
    file(GLOB_RECURSE sources RELATIVE ${root} ${root}/src/${layer}/*.h ${root}/src/${layer}/*.cpp)
    check_includes(${layer} "${sources}" "${below}" "${above}")
  endforeach()
endfunction()

# All up to `deploy` runs in a datacenter; the rest imitates one, or starts the others.
check_order(base formats/text fabric formats protocol control agents runtime drivers deploy emulation experiment cli)

# The planner's folders. The headers beside them are its interface, which lies below them all.
set(planner terms demand paths board room placer advisers policy baselines claims)
list(TRANSFORM planner PREPEND control/planner/)
check_order(${planner})
file(GLOB interface RELATIVE ${root} ${root}/src/control/planner/*.h)
check_includes("the planner's interface" "${interface}" "" "${planner}")

file(GLOB unordered RELATIVE ${root}/src LIST_DIRECTORIES true ${root}/src/control/planner/*)
list(FILTER unordered EXCLUDE REGEX "\\.")
list(REMOVE_ITEM unordered ${planner})
foreach(folder ${unordered})
  message(SEND_ERROR "src/${folder} has no place in the order that cmake/check_layers.cmake gives")
endforeach()
