ronde_add_module(room DEPENDS ronde_edge ronde_sip)
