# Builds the test programs into the current folder: make -f PATH/Makefile
VPATH := $(dir $(MAKEFILE_LIST))
CFLAGS := -O1 -Wall -Werror

all: die uring uring-late uring-position read-c read-static read-cpp read-go read-rust Read.class fortran inquire cfitsio inputs/image.fits

die: die.c
	$(CC) $(CFLAGS) -pthread -o $@ $< -luring
uring: uring.c
	$(CC) $(CFLAGS) -o $@ $< -luring
uring-late: uring-late.c
	$(CC) $(CFLAGS) -o $@ $< -luring
uring-position: uring-position.c
	$(CC) $(CFLAGS) -o $@ $< -luring
read-c: read.c
	$(CC) $(CFLAGS) -o $@ $< -luring
read-static: read.c
	$(CC) $(CFLAGS) -static -o $@ $< -luring
read-cpp: read.cpp
	$(CXX) $(CFLAGS) -o $@ $<
read-go: read.go
	GOCACHE=$(CURDIR)/go-cache go build -o $@ $<
read-rust: read.rs
	+rustc --edition 2024 -o $@ $<
Read.class: Read.java
	javac -d . $<
fortran inquire: %: %.f90
	gfortran -o $@ $<
cfitsio: cfitsio.c
	$(CC) $(CFLAGS) -o $@ $< -lcfitsio
inputs/image.fits: inputs.py
	mkdir -p inputs && cd inputs && /usr/bin/python3 $<
