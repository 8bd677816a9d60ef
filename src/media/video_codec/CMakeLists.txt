find_package(PkgConfig REQUIRED)
pkg_check_modules(VIDEO_LIBRARIES REQUIRED IMPORTED_TARGET dav1d openh264 pangoft2 vpx)
ronde_add_module(video_codec DEPENDS ronde_stamp PkgConfig::VIDEO_LIBRARIES yuv)
