ronde_add_module(srtp DEPENDS ronde_rtp ronde_crypto ronde_io TEST_DEPENDS srtp2)
