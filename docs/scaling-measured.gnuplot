# Draws scaling-measured.svg: cd docs && gnuplot scaling-measured.gnuplot
$sizes << END
5 1.74 0.70
20 1.74 0.67
60 1.74 0.64
END
$full << END
5 0.22 0.017
15 0.3 0.066
25 0.36 0.089
35 0.4 0.105
45 0.43 0.118
55 0.46 0.131
65 0.51 0.145
75 0.53 0.150
85 0.72 0.204
95 1 0.146
105 1.01 0.136
115 1.01 0.132
125 1.01 0.130
135 1.01 0.130
145 1.01 0.128
155 1.01 0.128
165 1.01 0.125
END
$reduced << END
5 0.06 0.015
15 0.15 0.048
25 0.21 0.064
35 0.25 0.078
45 0.28 0.088
55 0.31 0.097
65 0.35 0.106
75 0.38 0.112
85 0.4 0.117
95 0.41 0.122
105 0.45 0.128
115 0.47 0.146
125 0.47 0.138
135 0.46 0.128
145 0.44 0.126
155 0.44 0.126
165 0.47 0.125
END
$soak << END
6 42.4 9.8
8 44.0 10.2
10 44.8 10.5
11 45.2 10.6
13 45.6 10.2
15 45.6 9.6
17 46.9 10.3
19 47.1 10.7
21 47.6 10.8
22 47.9 9.7
24 47.3 9.8
26 47.5 9.5
28 48.3 10.3
30 48.9 9.7
32 50.2 10.8
33 50.6 10.7
35 50.5 10.3
37 50.9 10.5
39 50.8 9.6
41 50.8 9.9
43 50.6 9.4
44 51.6 10.4
46 52.7 11.2
48 53.2 11.0
50 54.1 11.1
52 53.1 10.5
54 54.0 10.8
55 53.9 10.6
57 52.8 9.6
59 49.6 6.8
END
set terminal svg size 1080,320 font "sans-serif,13" background "white"
set output "scaling-measured.svg"
set multiplot layout 1,3
set grid ytics
set key top left
set title "Full media, 160 participants per node"
set xlabel "Nodes"; set ylabel "Cores per node"; set logscale x; set xrange [4:75]; set xtics (5, 20, 60); set yrange [0:2.5]
plot $sizes using 1:2 with linespoints pt 7 title "Encoder", $sizes using 1:3 with linespoints pt 7 title "Other"
unset logscale x; set xtics autofreq 40
set title "600 one-core machines, thinned media"
set xlabel "Time (s); calls start until 120"; set ylabel "Busy share of a machine"; set xrange [0:165]; set yrange [0:1.4]
plot $full using 1:2 with lines lw 2 title "Towards 270,000", $reduced using 1:2 with lines lw 2 title "175,000"
set title "Soak, mean of five nodes"
set xlabel "Time (min)"; set ylabel "MiB"; set xrange [0:60]; set xtics autofreq 15; set yrange [0:80]
plot $soak using 1:2 with lines lw 2 title "Resident", $soak using 1:3 with lines lw 2 title "Heap in use"
unset multiplot
