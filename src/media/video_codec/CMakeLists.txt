find_package(PkgConfig REQUIRED)
pkg_check_modules(VIDEO_LIBRARIES REQUIRED IMPORTED_TARGET dav1d openh264 pangoft2 vpx)
ronde_add_module(video_codec DEPENDS ronde_h264 ronde_stamp libavcodec PkgConfig::VIDEO_LIBRARIES yuv)
set_source_files_properties(color_conversion.cc PROPERTIES COMPILE_OPTIONS -O3)
