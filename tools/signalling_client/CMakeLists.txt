# Shares no code with the node's parser in src/call/signalling, so that each tests the other.
ronde_add_module(signalling_client DEPENDS ronde_io ronde_media_model Boost::json)
