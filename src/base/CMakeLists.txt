ronde_add_module(base DEPENDS fmt::fmt spdlog::spdlog Threads::Threads xxhash protobuf-lite)
