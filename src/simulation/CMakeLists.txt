ronde_add_module(simulation DEPENDS ronde_io)
