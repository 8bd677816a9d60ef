ronde_add_module(h264 DEPENDS ronde_media_model)
# Only these files need AVX2, so a processor without it can still run the rest.
file(GLOB vector_sources CONFIGURE_DEPENDS *_avx2.cc)
set_source_files_properties(${vector_sources} PROPERTIES COMPILE_OPTIONS "-mavx2;-mbmi;-mbmi2;-mlzcnt")
target_compile_options(ronde_h264 PRIVATE -O3)
