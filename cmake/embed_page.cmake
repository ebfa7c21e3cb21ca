# heliostat_embed_page(TARGET CONSTANT NAME) defines `const std::string_view heliostat::CONSTANT` in TARGET.
# It holds web/NAME.html, in which @style@, @script@ and @chart_js@ stand for web/NAME.css, web/NAME.js
# and Debian's copy of Chart.js. web/common.css and web/common.js come before the page's own, which it need not have.
# @proof@ and @console@ stand for web/proof.js and web/console.js.
function(heliostat_embed_page target constant name)
  find_file(CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
  set(stem ${PROJECT_SOURCE_DIR}/web/${name})
  set(common ${PROJECT_SOURCE_DIR}/web/common)
  set(variables page style script common_style common_script proof console chart_js)
  set(files ${stem}.html ${stem}.css ${stem}.js ${common}.css ${common}.js ${PROJECT_SOURCE_DIR}/web/proof.js
            ${PROJECT_SOURCE_DIR}/web/console.js ${CHART_JS})
  foreach(variable file IN ZIP_LISTS variables files)
    if(EXISTS ${file})
      set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
      file(READ ${file} ${variable})
    endif()
  endforeach()
  string(PREPEND style "${common_style}")
  string(PREPEND script "${common_script}")
  string(CONFIGURE "${page}" page @ONLY)
  file(CONFIGURE OUTPUT ${name}_page.cpp @ONLY CONTENT [[
#include <string_view>
namespace heliostat {
extern const std::string_view @constant@ = R"embedded(@page@)embedded";
}
]])
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${name}_page.cpp)
endfunction()
