ronde_add_module(simulated_io DEPENDS ronde_io)
