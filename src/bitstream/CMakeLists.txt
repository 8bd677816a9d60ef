ronde_add_module(bitstream DEPENDS ronde_media)
